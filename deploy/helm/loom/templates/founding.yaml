{{- if and .Values.founding.job (not .Values.cluster) -}}
# This is no hook: with --wait, a hook would wait for ready pods, and they for the hook.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "loom.name" . }}-init-{{ .Release.Revision }}
  labels: {{- include "loom.labels" . | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- include "loom.labels" . | nindent 8 }}
    spec:
      {{- include "loom.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "loom.container" . | nindent 10 }}
          args:
            - init
            - --address={{ include "loom.name" . }}-0.{{ include "loom.domain" . }}:7700
            - --nodes={{ .Values.replicas }}
            - --tolerate={{ .Values.founding.tolerate }}
          env:
            - { name: LOOM_KEYS, value: /etc/loom/keys }
            {{- with .Values.founding.tokenSecret }}
            - name: LOOM_TOKEN
              valueFrom: { secretKeyRef: { name: {{ quote . }}, key: token } }
            {{- end }}
          resources:
            requests: { cpu: 10m, memory: 64Mi }
            limits: { memory: 64Mi }
          volumeMounts:
            - { name: keys, mountPath: /etc/loom/keys, readOnly: true }
      volumes:
        - name: keys
          projected:
            defaultMode: 288
            sources:
              - secret:
                  name: {{ include "loom.keysSecret" . }}
                  items: [{ key: ca.pem, path: ca.pem }]
              - secret:
                  name: {{ include "loom.keysSecret" . }}
                  optional: true
                  items: [{ key: token.secret, path: token.secret }]
{{- end }}
