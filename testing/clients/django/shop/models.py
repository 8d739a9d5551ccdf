from django.db import models


class Listing(models.Model):
    title = models.CharField(max_length=100)
    wood = models.CharField(max_length=20)
    price = models.IntegerField()
    stock = models.SmallIntegerField(default=1)
    weight = models.FloatField(default=1.5)
    is_sold = models.BooleanField(default=False)
    listed = models.DateTimeField(auto_now_add=True)
