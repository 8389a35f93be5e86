# Gives each pod a name, by which nodes find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "loom.name" . }}-nodes
  labels: {{- include "loom.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "loom.nodeLabels" . | nindent 4 }}
  ports:
    - { name: clients, port: 7700, targetPort: clients }
    - { name: peers, port: 7800, targetPort: peers }
---
# Takes clients to any node that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "loom.name" . }}
  labels: {{- include "loom.labels" . | nindent 4 }}
  {{- with .Values.service.annotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  type: {{ .Values.service.type }}
  {{- if ne .Values.service.type "ClusterIP" }}
  # Nodes limit callers without a token by their address, so they must see the real one.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "loom.nodeLabels" . | nindent 4 }}
  ports:
    - { name: clients, port: {{ .Values.service.port }}, targetPort: clients }
