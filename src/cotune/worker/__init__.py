"""The step loop, and the job lead's connection to the controller."""
