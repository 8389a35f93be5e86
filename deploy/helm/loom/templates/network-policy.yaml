{{- if .Values.networkPolicy -}}
# Anyone may reach the client port, and only this release's nodes the peer port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ include "loom.name" . }}
  labels: {{- include "loom.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "loom.nodeLabels" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7700, protocol: TCP }]
    - ports: [{ port: 7800, protocol: TCP }]
      from:
        - podSelector:
            matchLabels: {{- include "loom.nodeLabels" . | nindent 14 }}
{{- end }}
