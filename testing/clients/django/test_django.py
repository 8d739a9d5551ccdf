"""django-opensearch-dsl, with its management commands and its signals."""

import os
import unittest

import django
from django.conf import settings
from django.core.management import call_command

settings.configure(
    INSTALLED_APPS=["django_opensearch_dsl", "shop"],
    DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"}},
    DEFAULT_AUTO_FIELD="django.db.models.AutoField",
    OPENSEARCH_DSL={"default": {"hosts": os.environ["EPOCHAL_URLS"].split(",")}},
)
django.setup()

# These need the settings.
from shop.documents import ListingDocument
from shop.models import Listing


def manage(*arguments):
    call_command("opensearch", *arguments, "--force", verbosity=0)


class DjangoTest(unittest.TestCase):
    def test_the_life_of_an_index(self):
        call_command("migrate", run_syncdb=True, verbosity=0)
        woods = ["oak", "pine", "teak"]
        Listing.objects.bulk_create(Listing(title=f"{woods[n % 3]} table", wood=woods[n % 3], price=n) for n in range(90))
        manage("index", "create")
        self.addCleanup(manage, "index", "delete")
        manage("document", "index", "--refresh")

        chair = Listing.objects.create(title="oak chair", wood="oak", price=500)
        chair.price = 400
        chair.save()
        Listing.objects.get(price=87).delete()
        search = ListingDocument.search().query("match", title="oak").sort("-price")[:3]
        search.aggs.bucket("woods", "terms", field="wood")
        self.assertEqual([listing.price for listing in search.to_queryset(keep_order=True)], [400, 84, 81])
        self.assertEqual([(it.key, it.doc_count) for it in search.execute().aggregations.woods], [("oak", 30)])

        manage("index", "update")
        manage("index", "rebuild")
        self.assertEqual(ListingDocument.search().count(), 0)
        manage("document", "index", "--refresh", "--filters", "wood=oak")
        manage("document", "index", "--refresh", "--missing")
        self.assertEqual(len(list(ListingDocument.search().scan())), 90)
