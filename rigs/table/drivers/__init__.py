"""Each module's `train(recipe, launch)` runs a recipe, with cotune or as `launch.is_stock` says."""
