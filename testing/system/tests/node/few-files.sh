#!/bin/sh
# Runs a node with a low limit on open files.
ulimit -n 512 && exec "$LOOM_TEST_PROGRAM" "$@"
