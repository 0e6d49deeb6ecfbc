"""The precision ladder."""
