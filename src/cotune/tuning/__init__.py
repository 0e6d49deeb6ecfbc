"""The goodput model, learning, forecasts, the fleet planner and its rivals."""
