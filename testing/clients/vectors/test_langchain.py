"""LangChain's OpenSearchVectorSearch."""

import unittest

from catalogue import LISTINGS, URL, embed
from langchain_community.vectorstores import OpenSearchVectorSearch
from langchain_core.embeddings import Embeddings

TEXTS = [text for text, _, _ in LISTINGS]
TABLES = {"term": {"metadata.kind.keyword": "table"}}


class Model(Embeddings):
    def embed_documents(self, texts):
        return [embed(text) for text in texts]

    def embed_query(self, text):
        return embed(text)


class LangChainTest(unittest.TestCase):
    def open(self, **options):
        metadata = [{"kind": kind, "price": price} for _, kind, price in LISTINGS]
        self.store = OpenSearchVectorSearch.from_texts(
            TEXTS, Model(), metadata, ids=TEXTS, opensearch_url=URL, index_name="langchain", **options
        )
        self.addCleanup(self.store.client.close)
        self.addCleanup(self.store.delete_index)

    def find(self, k=2, query="oak table", **options):
        return [found.page_content for found in self.store.similarity_search(query, k, **options)]

    def test_approximate_searches(self):
        self.open()
        scored = self.store.similarity_search_with_score("oak table", 2)
        self.assertEqual([(found.id, round(score, 5)) for found, score in scored], [(TEXTS[0], 1), (TEXTS[1], 0.5)])
        self.assertEqual(self.find(efficient_filter=TABLES), [TEXTS[0], TEXTS[2]])
        self.assertEqual(self.find(boolean_filter=TABLES), [TEXTS[0]])
        self.assertEqual(self.find(score_threshold=0.9), [TEXTS[0]])
        varied = self.store.max_marginal_relevance_search("oak table", k=2, fetch_k=4, lambda_mult=0.9)
        self.assertEqual(varied[0].page_content, TEXTS[0])
        self.store.delete([TEXTS[0]])
        self.store.add_texts(["long oak table"])
        self.assertEqual(self.find(), ["long oak table", TEXTS[1]])

    def test_hybrid_searches(self):
        self.open()
        self.store.configure_search_pipelines("fused", keyword_weight=0.7, vector_weight=0.3)
        self.addCleanup(self.store.client.search_pipeline.delete, id="fused")
        self.assertTrue(self.store.search_pipeline_exists("fused"))
        options = {"search_type": "hybrid_search", "search_pipeline": "fused", "query": "long table"}
        self.assertEqual(self.find(**options), [TEXTS[2], TEXTS[0]])
        self.assertEqual(self.find(post_filter={"range": {"metadata.price": {"gt": 80}}}, **options), [TEXTS[0]])

    def test_exact_searches(self):
        self.open(is_appx_search=False)
        for space in ["l2", "l1", "cosinesimil", "innerproduct"]:
            self.assertEqual(self.find(4, search_type="script_scoring", space_type=space), TEXTS)
        for space in ["l2Squared", "l1Norm", "cosineSimilarity"]:
            found = self.find(search_type="painless_scripting", space_type=space, pre_filter=TABLES)
            self.assertEqual(found, [TEXTS[0], TEXTS[2]])
