apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}
  labels: &labels
    app.kubernetes.io/name: roost
    app.kubernetes.io/instance: {{ .Release.Name | quote }}
spec:
  selector:
    matchLabels: *labels
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      maxUnavailable: 1
  # This gives the load balancer time to take a host back before the next one leaves.
  minReadySeconds: 10
  template:
    metadata:
      labels: *labels
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # A Service named roost would otherwise set variables that a host reads as its own.
      enableServiceLinks: false
      automountServiceAccountToken: false
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      terminationGracePeriodSeconds: {{ int .Values.terminationGracePeriodSeconds }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext:
        supplementalGroups: [{{ int .Values.kvmGroup }}]
      initContainers:
        - name: cache
          image: {{ .Values.image | quote }}
          command: [chown, "roost:", /var/cache/roost]
          securityContext:
            runAsUser: 0
          volumeMounts:
            - {name: cache, mountPath: /var/cache/roost}
      containers:
        - name: host
          image: {{ .Values.image | quote }}
          # Only this gives a pod /dev/kvm and /dev/fuse without a device plugin. The host still runs as
          # the user roost, and jails each guest.
          securityContext:
            privileged: true
          resources: {{ toJson .Values.resources }}
          envFrom:
            - secretRef:
                name: {{ .Values.secret | quote }}
          env:
            - name: ROOST_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            {{- $env := dict "ROOST_BUCKET" .Values.bucket "ROOST_DOMAIN" .Values.domain "ROOST_ACCEL" "kvm" "ROOST_LOG_FORMAT" "json" }}
            {{- range $name, $port := dict "ROOST_LISTEN" .Values.ports.clients "ROOST_PEER_LISTEN" .Values.ports.peers "ROOST_ADMIN_LISTEN" .Values.ports.admin }}
            {{- $_ := set $env $name (printf "$(NODE_IP):%d" (int $port)) }}
            {{- end }}
            {{- $_ := set $env "ROOST_EXIT_WITHIN_S" (sub .Values.terminationGracePeriodSeconds 5) }}
            {{- if .Values.tlsSecret }}
            {{- $_ := set $env "ROOST_TLS_CERT" "/etc/roost/tls/tls.crt" }}
            {{- $_ := set $env "ROOST_TLS_KEY" "/etc/roost/tls/tls.key" }}
            {{- else if not (or .Values.env.ROOST_ENCRYPTED_ELSEWHERE .Values.env.ROOST_TLS_CERT) }}
            {{- fail "give tlsSecret, or env.ROOST_ENCRYPTED_ELSEWHERE=true if a balancer encrypts all that reaches the hosts" }}
            {{- end }}
            {{- range $name, $value := mergeOverwrite $env .Values.env }}
            - name: {{ $name | quote }}
              value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
            {{- end }}
          ports:
            - {name: clients, containerPort: {{ int .Values.ports.clients }}}
            - {name: admin, containerPort: {{ int .Values.ports.admin }}}
          # A rolling update goes on only when this has passed, which is when every host has settled.
          #
          # There is no readiness probe on purpose. An update replaces all pods that are not ready at once, so an
          # outage of the bucket would restart the whole fleet. Have the load balancer check /healthz itself.
          startupProbe:
            httpGet: {path: /settled, port: admin}
            periodSeconds: 2
            timeoutSeconds: 5
            # A host is not killed for waiting.
            failureThreshold: 100000000
          volumeMounts:
            - {name: cache, mountPath: /var/cache/roost}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/roost/tls, readOnly: true}
            {{- end }}
      volumes:
        - name: cache
          hostPath: {path: {{ .Values.cachePath | quote }}, type: DirectoryOrCreate}
        {{- if .Values.tlsSecret }}
        - name: tls
          secret: {secretName: {{ .Values.tlsSecret | quote }}}
        {{- end }}
