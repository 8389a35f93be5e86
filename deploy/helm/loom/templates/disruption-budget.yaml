# Planned work takes one node at a time, which leaves room for one that fails meanwhile.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "loom.name" . }}
  labels: {{- include "loom.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "loom.nodeLabels" . | nindent 6 }}
