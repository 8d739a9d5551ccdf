"""With their default settings, elasticdump and the clients' bulk helpers store all of a catalogue that is costly to index.

Each loader is given a URL, an index, and a file in elasticdump's format. The script "run", one folder up, builds them in $LOADERS.
"""

import json
import os
import random
import subprocess
import tempfile
import unittest
from pathlib import Path

from opensearchpy import OpenSearch, helpers

URL = os.environ["EPOCHAL_URLS"].split(",")[0]
LOADERS = Path(os.environ["LOADERS"])
COUNT = 12_000
MAPPINGS = {"properties": {"title": {"type": "search_as_you_type"}, "description": {"type": "search_as_you_type"}}}


def catalogue():
    """A description has 1 KB, and every tenth has 12."""
    dice = random.Random(1)
    words = ["".join(dice.choices("abcdefghilmnoprstu", k=dice.randint(3, 9))) for _ in range(5000)]

    def text(count):
        return " ".join(dice.choices(words, k=count))

    return {str(n): {"title": text(6), "description": text(150 if n % 10 else 1700)} for n in range(COUNT)}


class CatalogueTest(unittest.TestCase):
    def setUp(self):
        self.client, self.documents = OpenSearch(URL), catalogue()
        self.index = self._testMethodName.replace("test", "catalogue")
        self.client.indices.create(index=self.index, body={"mappings": MAPPINGS})
        self.addCleanup(self.client.indices.delete, index=self.index)
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "catalogue.json"
        lines = (json.dumps({"_index": self.index, "_id": id, "_source": it}) + "\n" for id, it in self.documents.items())
        self.file.write_text("".join(lines))

    def check(self):
        self.client.indices.refresh(index=self.index)
        stored = {hit["_id"]: hit["_source"] for hit in helpers.scan(self.client, index=self.index)}
        self.assertEqual(len(stored), COUNT)
        self.assertTrue(stored == self.documents)

    def load_with(self, *command):
        subprocess.run([*command, URL, self.index, self.file], check=True)
        self.check()

    def test_elasticdump(self):
        options = [f"--input={self.file}", f"--output={URL}/{self.index}", "--type=data"]
        subprocess.run([LOADERS / "node_modules/.bin/elasticdump", *options], check=True, stdout=subprocess.DEVNULL)
        self.check()

    def test_python(self):
        helpers.bulk(self.client, map(json.loads, self.file.read_text().splitlines()))
        self.check()

    def test_javascript(self):
        self.load_with("node", LOADERS / "load.mjs")

    def test_java(self):
        self.load_with("java", "-cp", f"{LOADERS}/target/classes:{LOADERS}/target/dependency/*", "Load")

    def test_go(self):
        self.load_with(LOADERS / "load")
