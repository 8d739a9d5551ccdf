"""Haystack's OpenSearchDocumentStore, and its retrievers."""

import os
import unittest

os.environ["HAYSTACK_TELEMETRY_ENABLED"] = "False"

# These read that variable.
from catalogue import DIMENSION, LISTINGS, URL, embed
from haystack import Document
from haystack.document_stores.errors import DocumentStoreError, DuplicateDocumentError
from haystack.document_stores.types import DuplicatePolicy
from haystack_integrations.components.retrievers.opensearch import (
    OpenSearchBM25Retriever,
    OpenSearchEmbeddingRetriever,
)
from haystack_integrations.document_stores.opensearch import OpenSearchDocumentStore

TEXTS = [text for text, _, _ in LISTINGS]
TABLES = {"field": "meta.kind", "operator": "==", "value": "table"}


def texts(result):
    return [found.content for found in result["documents"]]


class HaystackTest(unittest.TestCase):
    def test_the_life_of_a_store(self):
        store = OpenSearchDocumentStore(hosts=URL, index="haystack", embedding_dim=DIMENSION, return_embedding=True)
        documents = [
            Document(id=text, content=text, embedding=embed(text), meta={"kind": kind, "price": price})
            for text, kind, price in LISTINGS
        ]
        self.assertEqual(store.write_documents(documents), 4)
        self.addCleanup(store._client.close)
        self.addCleanup(store._client.indices.delete, index="haystack")
        with self.assertRaises(DuplicateDocumentError):
            store.write_documents(documents[:1], DuplicatePolicy.FAIL)
        with self.assertRaisesRegex(DocumentStoreError, "Expected: 384, Given: 2"):
            store.write_documents([Document(content="short", embedding=[1.0, 2.0])])

        nearest, query = OpenSearchEmbeddingRetriever(document_store=store, top_k=2), embed("oak table")
        self.assertEqual(texts(nearest.run(query)), TEXTS[:2])
        self.assertEqual(texts(nearest.run(query, filters=TABLES, efficient_filtering=True)), [TEXTS[0], TEXTS[2]])
        self.assertEqual(texts(nearest.run(query, filters=TABLES, efficient_filtering=False)), [TEXTS[0]])
        self.assertEqual(texts(OpenSearchBM25Retriever(document_store=store).run("rug")), [TEXTS[3]])

        self.assertEqual(store.update_by_filter(TABLES, {"price": 1}), 2)
        first = nearest.run(query)["documents"][0]
        self.assertEqual((first.meta["price"], round(first.embedding[0], 5)), (1, round(query[0], 5)))
        self.assertEqual(len(store.filter_documents(TABLES)), 2)
        store.delete_documents([TEXTS[0]])
        self.assertEqual(texts(nearest.run(query)), TEXTS[1:3])
        store.delete_all_documents(recreate_index=True)
        self.assertEqual(store.count_documents(), 0)
