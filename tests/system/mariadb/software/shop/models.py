"""The schema of `shop.sql`, as a Django application."""

from django.db import models


class Customer(models.Model):
    email = models.EmailField(unique=True)
    born = models.DateField()
    orders = models.IntegerField(default=0)

    class Meta:
        db_table = "customers"


class Order(models.Model):
    customer = models.ForeignKey(Customer, on_delete=models.CASCADE)
    details = models.JSONField()
    placed = models.DateTimeField(auto_now_add=True)

    class Meta:
        db_table = "orders"
