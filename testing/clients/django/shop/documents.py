from django_opensearch_dsl import Document, fields
from django_opensearch_dsl.registries import registry

from .models import Listing


@registry.register_document
class ListingDocument(Document):
    wood = fields.KeywordField()

    class Index:
        name = "django-listings"
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        auto_refresh = True

    class Django:
        model = Listing
        fields = ["title", "price", "stock", "weight", "is_sold", "listed"]
