# Made by deploy/helm/render, from the chart whose digest is 26bcdbbda985ca87.
---
# Source: loom/templates/network-policy.yaml
# Anyone may reach the client port, and only this release's nodes the peer port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: game
  labels:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: loom
      app.kubernetes.io/instance: "game"
      app.kubernetes.io/component: node
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7700, protocol: TCP }]
    - ports: [{ port: 7800, protocol: TCP }]
      from:
        - podSelector:
            matchLabels:
              app.kubernetes.io/name: loom
              app.kubernetes.io/instance: "game"
              app.kubernetes.io/component: node

---
# Source: loom/templates/disruption-budget.yaml
# Planned work takes one node at a time, which leaves room for one that fails meanwhile.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: game
  labels:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: loom
      app.kubernetes.io/instance: "game"
      app.kubernetes.io/component: node

---
# Source: loom/templates/services.yaml
# Gives each pod a name, by which nodes find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: game-nodes
  labels:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
    app.kubernetes.io/component: node
  ports:
    - { name: clients, port: 7700, targetPort: clients }
    - { name: peers, port: 7800, targetPort: peers }
---
# Source: loom/templates/services.yaml
# Takes clients to any node that is ready.
apiVersion: v1
kind: Service
metadata:
  name: game
  labels:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
spec:
  type: ClusterIP
  selector:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
    app.kubernetes.io/component: node
  ports:
    - { name: clients, port: 7700, targetPort: clients }

---
# Source: loom/templates/nodes.yaml
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: game
  labels:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
    app.kubernetes.io/component: node
spec:
  serviceName: game-nodes
  replicas: 5
  # No node is ready before most have started. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  # Lets the last node take the lead of its shards back.
  minReadySeconds: 5
  selector:
    matchLabels:
      app.kubernetes.io/name: loom
      app.kubernetes.io/instance: "game"
      app.kubernetes.io/component: node
  template:
    metadata:
      labels:
        app.kubernetes.io/name: loom
        app.kubernetes.io/instance: "game"
        app.kubernetes.io/component: node
    spec:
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
      # The drain's time, and the ten seconds that a handover may take.
      terminationGracePeriodSeconds: 135
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: loom
                  app.kubernetes.io/instance: "game"
                  app.kubernetes.io/component: node
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: loom
              app.kubernetes.io/instance: "game"
              app.kubernetes.io/component: node
      containers:
        - name: node
          image: "emberfall:v1"
          imagePullPolicy: IfNotPresent
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          args: ["node"]
          env:
            - name: LOOM_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: LOOM_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: LOOM_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - { name: LOOM_ADVERTISE, value: "$(LOOM_NAME).game-nodes.play.svc.cluster.local" }
            - { name: LOOM_SEEDS, value: "game-0.game-nodes.play.svc.cluster.local:7800,game-1.game-nodes.play.svc.cluster.local:7800,game-2.game-nodes.play.svc.cluster.local:7800,game-3.game-nodes.play.svc.cluster.local:7800,game-4.game-nodes.play.svc.cluster.local:7800" }
            - { name: LOOM_LISTEN, value: "0.0.0.0:7700" }
            - { name: LOOM_PEER_LISTEN, value: "0.0.0.0:7800" }
            - { name: LOOM_DATA, value: /var/lib/loom/data }
            - { name: LOOM_KEYS, value: /etc/loom/keys }
            - { name: LOOM_WITNESS_DIR, value: /run/loom }
            - { name: LOOM_CORES, value: "2" }
            - { name: LOOM_DRAIN_ON_STOP, value: "120" }
            - { name: LOOM_LOG_JSON, value: "true" }
          ports:
            - { name: clients, containerPort: 7700 }
            - { name: peers, containerPort: 7800 }
          startupProbe:
            httpGet: { path: /livez, port: clients, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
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
            requests: { cpu: "2", memory: "8Gi" }
            limits: { memory: "8Gi" }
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
                  name: "game-keys"
                  items:
                    - { key: ca.pem, path: ca.pem }
                    - { key: node.pem, path: node.pem }
                    - { key: node.key, path: node.key }
              - secret:
                  name: "game-keys"
                  optional: true
                  items:
                    - { key: token.secret, path: token.secret }
                    - { key: jwks.json, path: jwks.json }
                    - { key: issuers.toml, path: issuers.toml }
                    - { key: public.pem, path: public.pem }
                    - { key: public.key, path: public.key }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: "50Gi" }

---
# Source: loom/templates/founding.yaml
# This is no hook: with --wait, a hook would wait for ready pods, and they for the hook.
apiVersion: batch/v1
kind: Job
metadata:
  name: game-init-1
  labels:
    app.kubernetes.io/name: loom
    app.kubernetes.io/instance: "game"
spec:
  template:
    metadata:
      labels:
        app.kubernetes.io/name: loom
        app.kubernetes.io/instance: "game"
    spec:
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
      restartPolicy: OnFailure
      containers:
        - name: init
          image: "emberfall:v1"
          imagePullPolicy: IfNotPresent
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          args:
            - init
            - --address=game-0.game-nodes.play.svc.cluster.local:7700
            - --nodes=5
            - --tolerate=2
          env:
            - { name: LOOM_KEYS, value: /etc/loom/keys }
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
                  name: "game-keys"
                  items: [{ key: ca.pem, path: ca.pem }]
              - secret:
                  name: "game-keys"
                  optional: true
                  items: [{ key: token.secret, path: token.secret }]
