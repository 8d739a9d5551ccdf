"""Wagtail's own search backend, with its defaults."""

import io
import os
import unittest

import django
from django.conf import settings
from django.core.management import call_command

BACKEND = {"BACKEND": "wagtail.search.backends.opensearch3", "URLS": os.environ["EPOCHAL_URLS"].split(",")}
settings.configure(
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "taggit", "wagtail.search", "wagtail"],
    DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"}},
    WAGTAILSEARCH_BACKENDS={"default": {**BACKEND, "INDEX_PREFIX": "wagtail_"}},
    USE_TZ=True,
    STATIC_URL="/static/",
)
django.setup()

# These need the settings.
from wagtail.models import Page
from wagtail.search import index
from wagtail.search.backends import get_search_backend
from wagtail.search.query import Fuzzy, Phrase, PlainText


class Offer(Page):
    """All types of page share an index, in which this one gives the title another `copy_to`."""

    search_fields = Page.search_fields + [index.SearchField("title", boost=10)]

    class Meta:
        app_label = "wagtailcore"
        proxy = True


def titles(results):
    return sorted(page.title for page in results)


class WagtailTest(unittest.TestCase):
    def test_pages_are_indexed_and_found(self):
        call_command("migrate", verbosity=0)
        root = Page.objects.get(depth=1)
        for title in ["Oak table", "Table of oak", "Pine chair", "Café stool"]:
            root.add_child(instance=Page(title=title, live=title != "Table of oak"))
        client = get_search_backend().es
        call_command("update_index", stdout=io.StringIO())
        self.addCleanup(lambda: [client.indices.delete(index=name) for name in client.indices.get(index="wagtail_*")])

        pages = Page.objects.all()
        self.assertEqual(titles(pages.search("oak")), ["Oak table", "Table of oak"])
        self.assertEqual(titles(pages.live().search("oak")), ["Oak table"])
        self.assertEqual(titles(pages.search(Phrase("oak table"))), ["Oak table"])
        self.assertEqual(titles(pages.search(Fuzzy("chiar"))), ["Pine chair"])
        self.assertEqual(titles(pages.search(PlainText("oak") & ~PlainText("of"))), ["Oak table"])
        self.assertEqual(titles(pages.autocomplete("cafe sto", operator="and")), ["Café stool"])
        ordered = pages.order_by("-title").search("oak", order_by_relevance=False)
        self.assertEqual([page.title for page in ordered], ["Table of oak", "Oak table"])
        self.assertEqual(list(pages.search("table").facet("live").values()), [1, 1])

        pages.get(title="Pine chair").delete()
        root.add_child(instance=Page(title="Teak chair"))
        call_command("update_index", stdout=io.StringIO())
        self.assertEqual(titles(pages.search("chair")), ["Teak chair"])
