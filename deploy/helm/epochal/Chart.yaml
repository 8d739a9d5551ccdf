apiVersion: v2
name: epochal
description: A distributed search index that answers every search from one snapshot, in three zones
type: application
version: 0.11.0
appVersion: "0.11.0"
kubeVersion: ">= 1.25.0-0"
