{{/* Short enough for the suffixes that Kubernetes and this chart add. */}}
{{- define "loom.name" -}}
{{ .Release.Name | trunc 45 | trimSuffix "-" }}
{{- end }}

{{/* What follows a pod's name in its address. */}}
{{- define "loom.domain" -}}
{{ include "loom.name" . }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first five pods, so that a change in the number of nodes restarts none. */}}
{{- define "loom.seeds" -}}
{{- $seeds := list }}
{{- range until (min .Values.replicas 5 | int) }}
{{- $seeds = append $seeds (printf "%s-%d.%s:7800" (include "loom.name" $) . (include "loom.domain" $)) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{- define "loom.labels" -}}
app.kubernetes.io/name: loom
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "loom.nodeLabels" -}}
{{ include "loom.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{- define "loom.keysSecret" -}}
{{ required "set keysSecret to the name of a Secret with the files that `loom keys` makes" .Values.keysSecret | quote }}
{{- end }}

{{/* What the nodes' pods and the founding job's have in common. */}}
{{- define "loom.pod" -}}
automountServiceAccountToken: false
# A service's variables could be taken for a node's settings.
enableServiceLinks: false
# As process 1, the program would miss a signal that came before it had set its handlers.
shareProcessNamespace: true
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- with .Values.nodeSelector }}
nodeSelector: {{ toJson . }}
{{- end }}
{{- with .Values.tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- with .Values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- end }}

{{- define "loom.container" -}}
image: "{{ required "set image.repository" .Values.image.repository }}:{{ required "set image.tag" .Values.image.tag }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}
