"""Carries min_epoch and Idempotency-Key with OpenSearch's Python client. Give it gateways' URLs, with commas."""

import sys
import uuid

from opensearchpy import OpenSearch


class Session:
    def __init__(self, client):
        self.client = client
        self.epoch = 0  # The highest that this user has seen.

    def add(self, index, document, key):
        # The client's own retries repeat the header, so they cannot add the document twice.
        result = self.client.index(index=index, body=document, headers={"Idempotency-Key": key})
        self.epoch = max(self.epoch, result["_epoch"])
        return result

    def search(self, index, body):
        answer = self.client.search(index=index, body=body, params={"min_epoch": self.epoch})
        self.epoch = max(self.epoch, answer["epoch"])
        return answer


session = Session(OpenSearch(sys.argv[1].split(","), retry_on_timeout=True))
key = uuid.uuid4().hex
first = session.add("example", {"title": "Oak table"}, key)
again = session.add("example", {"title": "Oak table"}, key)  # As if the first answer had been lost.
assert again["_id"] == first["_id"]

answer = session.search("example", {"query": {"ids": {"values": [first["_id"]]}}})
assert answer["hits"]["total"]["value"] == 1
print(f"written once, in epoch {first['_epoch']}; found at epoch {answer['epoch']}, stale: {answer['stale']}")
