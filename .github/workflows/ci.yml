name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.event_name }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  checks:
    strategy:
      fail-fast: false
      matrix:
        # Every change gets the first. The others run each night, and when somebody starts the workflow by hand.
        command: >-
          ${{ fromJSON((github.event_name == 'push' || github.event_name == 'pull_request')
          && '["run"]' || '["run --redesign", "nightly rust", "nightly repro", "nightly blackbox"]') }}
    runs-on: ${{ vars.CI_RUNNER || 'ubuntu-latest' }}
    timeout-minutes: 360
    container:
      # The oldest compiler that Loom supports. The recorded compiler errors are in its words.
      image: rust:1.95.0-bookworm
      # Tests kill nodes, and something must reap them.
      options: --init
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - uses: actions/setup-dotnet@v4
        with:
          dotnet-version: 8.0.x
      - run: cargo install --locked cargo-deny@0.22.3
      - run: rustup component add clippy rustfmt
      # The checkout belongs to another user than the container's, and the linters ask Git for its files.
      - run: git config --global --add safe.directory "$PWD"
      # Vite does not install with the npm that comes with Node 20.
      - run: npm install --global npm@11
      - run: bash .ci/${{ matrix.command }}
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: logs-${{ strategy.job-index }}
          path: target/ci

  advisories:
    runs-on: ubuntu-latest
    container: rust:1.95.0-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: cargo install --locked cargo-deny@0.22.3
      # An advisory can appear on any day, and is no fault of the change that happens to be next.
      - run: cargo deny check advisories
        continue-on-error: true
