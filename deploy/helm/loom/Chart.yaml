apiVersion: v2
name: loom
description: A cluster of any Loom application
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
