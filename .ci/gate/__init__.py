"""Runs the steps of `.ci/run` side by side."""
