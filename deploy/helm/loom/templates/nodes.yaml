{{- $needed := add (mul 2 .Values.founding.tolerate) 1 }}
{{- if lt (int .Values.replicas) (int $needed) }}
{{- fail (printf "a cluster that tolerates %d losses needs %d replicas" (int .Values.founding.tolerate) $needed) }}
{{- end }}
{{- $proxies := .Values.proxies | default dict }}
{{- if ne (empty $proxies.addresses) (empty (or $proxies.protocol $proxies.header)) }}
{{- fail "proxies needs both its addresses, and either protocol or header" }}
{{- end }}
{{- $learnsZones := or .Values.spread.podsHaveZoneLabel (semverCompare ">=1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- if and .Values.spread.zones (gt (int .Values.replicas) (int $needed)) (not $learnsZones) }}
{{- fail (printf "before Kubernetes 1.35 the nodes learn no zone, so with over %d of them a zone's loss could lose data. Have something copy each machine's label topology.kubernetes.io/zone to its pods, and set spread.podsHaveZoneLabel. If no zone's loss needs to be survived, turn spread.zones off" (int $needed)) }}
{{- end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "loom.name" . }}
  labels: {{- include "loom.nodeLabels" . | nindent 4 }}
spec:
  serviceName: {{ include "loom.name" . }}-nodes
  replicas: {{ .Values.replicas }}
  # No node is ready before most have started. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  # Lets the last node take the lead of its shards back.
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "loom.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "loom.nodeLabels" . | nindent 8 }}
      {{- with .Values.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      {{- include "loom.pod" . | nindent 6 }}
      # The drain's time, and the ten seconds that a handover may take.
      terminationGracePeriodSeconds: {{ add .Values.drainSeconds 15 }}
      {{- if .Values.spread.machines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "loom.nodeLabels" . | nindent 18 }}
      {{- end }}
      {{- if .Values.spread.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "loom.nodeLabels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          {{- include "loom.container" . | nindent 10 }}
          args: ["node"]
          env:
            - name: LOOM_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: LOOM_MACHINE
              valueFrom: { fieldRef: { fieldPath: {{ ternary "spec.nodeName" "metadata.name" .Values.spread.machines }} } }
            {{- if .Values.spread.zones }}
            - name: LOOM_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- end }}
            - { name: LOOM_ADVERTISE, value: "$(LOOM_NAME).{{ include "loom.domain" . }}" }
            - { name: LOOM_SEEDS, value: {{ include "loom.seeds" . | quote }} }
            {{- with .Values.cluster }}
            - { name: LOOM_CLUSTER, value: {{ quote . }} }
            {{- end }}
            - { name: LOOM_LISTEN, value: "0.0.0.0:7700" }
            - { name: LOOM_PEER_LISTEN, value: "0.0.0.0:7800" }
            - { name: LOOM_DATA, value: /var/lib/loom/data }
            - { name: LOOM_KEYS, value: /etc/loom/keys }
            - { name: LOOM_WITNESS_DIR, value: /run/loom }
            - { name: LOOM_CORES, value: {{ quote .Values.cores }} }
            - { name: LOOM_DRAIN_ON_STOP, value: {{ quote .Values.drainSeconds }} }
            - { name: LOOM_LOG_JSON, value: "true" }
            {{- with $proxies.addresses }}
            - { name: LOOM_PROXIES, value: {{ join "," . | quote }} }
            {{- end }}
            {{- with $proxies.protocol }}
            - { name: LOOM_PROXY_PROTOCOL, value: {{ quote . }} }
            {{- end }}
            {{- with $proxies.header }}
            - { name: LOOM_PROXY_HEADER, value: {{ quote . }} }
            {{- end }}
            {{- range $name, $value := .Values.settings }}
            - { name: {{ $name }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }} }
            {{- end }}
          ports:
            - { name: clients, containerPort: 7700 }
            - { name: peers, containerPort: 7800 }
          startupProbe:
            httpGet: { path: /livez, port: clients, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: {{ div .Values.startSeconds 2 | max 1 }}
          livenessProbe:
            httpGet: { path: /livez, port: clients, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # Not /readyz, which fails at every node while any replica is missing.
          readinessProbe:
            httpGet: { path: /caughtupz, port: clients, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 3
          resources:
            requests: { cpu: {{ quote .Values.cores }}, memory: {{ quote .Values.memory }} }
            limits: { memory: {{ quote .Values.memory }} }
          volumeMounts:
            - { name: data, mountPath: /var/lib/loom }
            - { name: keys, mountPath: /etc/loom/keys, readOnly: true }
            - { name: rollback-guard, mountPath: /run/loom }
      volumes:
        # It must outlive the container, and never be restored along with the data.
        - name: rollback-guard
          emptyDir: { medium: Memory }
        - name: keys
          projected:
            # The owner and the group may read: 0440.
            defaultMode: 288
            sources:
              - secret:
                  name: {{ include "loom.keysSecret" . }}
                  items:
                    {{- range list "ca.pem" "node.pem" "node.key" }}
                    - { key: {{ . }}, path: {{ . }} }
                    {{- end }}
              - secret:
                  name: {{ include "loom.keysSecret" . }}
                  optional: true
                  items:
                    {{- range concat (list "token.secret" "jwks.json" "issuers.toml" "public.pem" "public.key") .Values.extraKeyFiles }}
                    - { key: {{ . }}, path: {{ . }} }
                    {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.storage.size }} }
