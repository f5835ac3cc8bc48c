apiVersion: v2
name: galewatch
description: A replicated on-call agent. docs/deploy.md has the steps that come before `helm install`.
version: 0.11.0
appVersion: 0.11.0
kubeVersion: ">=1.30.0-0"
