"""LlamaIndex's OpensearchVectorStore."""

import unittest

from catalogue import DIMENSION, LISTINGS, URL, embed
from llama_index.core.schema import NodeRelationship, RelatedNodeInfo, TextNode
from llama_index.core.vector_stores.types import (
    MetadataFilter,
    MetadataFilters,
    VectorStoreQuery,
)
from llama_index.vector_stores.opensearch import (
    OpensearchVectorClient,
    OpensearchVectorStore,
)

TEXTS = [text for text, _, _ in LISTINGS]
CHEAP = MetadataFilters(filters=[MetadataFilter(key="price", value=80, operator="<")])


class LlamaIndexTest(unittest.TestCase):
    def open(self, **options):
        client = OpensearchVectorClient(URL, "llama", DIMENSION, **options)
        self.store, self.opensearch = OpensearchVectorStore(client), client._os_client
        nodes = [
            TextNode(id_=text, text=text, embedding=embed(text), metadata={"kind": kind, "price": price})
            for text, kind, price in LISTINGS
        ]
        for node in nodes:
            node.relationships[NodeRelationship.SOURCE] = RelatedNodeInfo(node_id=node.metadata["kind"])
        self.store.add(nodes)
        self.addCleanup(self.store.close)
        self.addCleanup(self.opensearch.indices.delete, index="llama")

    def find(self, **options):
        return self.store.query(VectorStoreQuery(embed("oak table"), 2, query_str="chair", **options))

    def test_searches_and_deletions(self):
        self.open()
        found = self.find()
        self.assertEqual((found.ids, [round(score, 5) for score in found.similarities]), (TEXTS[:2], [1, 0.5]))
        self.assertEqual(self.find(filters=CHEAP).ids, TEXTS[1:3])
        self.assertEqual(self.find(mode="text_search").ids, [TEXTS[1]])
        self.store.delete("chair")
        self.store.delete_nodes([TEXTS[0]])
        self.assertEqual(self.find().ids, TEXTS[2:])
        self.store.clear()
        self.assertEqual(self.find().ids, [])

    def test_hybrid_searches(self):
        self.open(search_pipeline="ranks")
        self.opensearch.search_pipeline.put(id="ranks", body={"phase_results_processors": [{"score-ranker-processor": {}}]})
        self.addCleanup(self.opensearch.search_pipeline.delete, id="ranks")
        self.assertEqual(self.find(mode="hybrid").ids, [TEXTS[1], TEXTS[0]])
        self.assertEqual(self.find(mode="hybrid", filters=CHEAP).ids, TEXTS[1:3])

    def test_an_engine_without_filters_gets_a_script(self):
        self.open(method={"name": "hnsw", "space_type": "l2", "engine": "nmslib"})
        self.assertEqual(self.find(filters=CHEAP).ids, TEXTS[1:3])
