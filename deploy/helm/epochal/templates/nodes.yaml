{{- include "epochal.validate" . }}
{{- range $name, $own := .Values.pools }}
{{- $pool := mergeOverwrite (deepCopy $.Values.defaults) $own }}
{{- $isGateway := has "gateway" $pool.roles }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty $.Values.security.secretName) }}
{{- range $zone, $place := $.Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}-{{ $zone }}
  labels:
    {{- include "epochal.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ int $pool.nodesPerZone }}
  # A new cluster is laid out only once all of its nodes have joined.
  podManagementPolicy: Parallel
  # Kubernetes would roll the three zones at the same time, which stops the cluster.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      {{- include "epochal.selector" $ | nindent 6 }}
      epochal/pool: {{ $name | quote }}
      epochal/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "epochal.labels" $ | nindent 8 }}
        epochal/pool: {{ $name | quote }}
        epochal/zone: {{ $zone | quote }}
        epochal/gateway: {{ $isGateway | quote }}
      {{- with $pool.podAnnotations }}
      annotations:
        {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      nodeSelector:
        {{- merge (dict $.Values.zoneLabel $place) $pool.nodeSelector | toYaml | nindent 8 }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels:
                    {{- include "epochal.selector" $ | nindent 20 }}
      {{- with $pool.tolerations }}
      tolerations:
        {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- include "epochal.podSettings" $ | nindent 6 }}
      # A node drains for at most 30 seconds, or 305 while a client reads the answer to a write.
      terminationGracePeriodSeconds: 310
      containers:
        - name: epochal
          {{- include "epochal.containerSettings" $ | nindent 10 }}
          env:
            - name: POD
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            # These two are for `epochal ready`.
            - {name: EPOCHAL_NODE, value: "$(POD).{{ include "epochal.domain" $ }}:9300"}
            - {name: TMPDIR, value: /dev/shm}
            {{- if eq $name "seed" }}
            - name: EPOCHAL_ONCE
              valueFrom:
                configMapKeyRef:
                  name: {{ $.Release.Name }}-once
                  key: {{ $zone | quote }}
            {{- end }}
          args:
            - node
            - --name=$(POD)
            - --zone={{ $zone }}
            - --roles={{ join "," $pool.roles }}
            - --listen=0.0.0.0:9300
            - --advertise=$(POD).{{ include "epochal.domain" $ }}:9300
            - --seeds={{ include "epochal.seeds" $ }}
            # Not the volume's root, which belongs to another user.
            - --dir=/data/node
            - --memory={{ $pool.memory }}
            - --log-format=json
            {{- if $isGateway }}
            - --http=0.0.0.0:9200
            {{- end }}
            {{- if $.Values.security.secretName }}
            - --secrets=/secrets
            {{- else }}
            - --insecure
            - {{ printf "--allow-host=*.svc.%s" $.Values.clusterDomain | quote }}
            {{- range $.Values.security.allowedHosts }}
            - {{ printf "--allow-host=%s" . | quote }}
            {{- end }}
            {{- end }}
          ports:
            - {name: nodes, containerPort: 9300}
            {{- if $isGateway }}
            - {name: http, containerPort: 9200}
            {{- end }}
          # A pod is not ready before it has caught up, however long that takes, so the disruption budget lets no other go meanwhile.
          startupProbe:
            exec:
              command: [epochal, ready{{ if $.Values.security.secretName }}, --secrets=/secrets{{ end }}]
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 1000000
          # It asks nothing of other nodes, so a stalled cluster does not have all of its pods restarted.
          livenessProbe:
            {{- if $isGateway }}
            httpGet: {path: /_epochal/live, port: http, scheme: {{ $scheme }}}
            {{- else }}
            tcpSocket: {port: nodes}
            {{- end }}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            {{- if $isGateway }}
            httpGet: {path: /_epochal/ready, port: http, scheme: {{ $scheme }}}
            {{- else }}
            tcpSocket: {port: nodes}
            {{- end }}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources:
            {{- toYaml $pool.resources | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if $.Values.security.secretName }}
            - {name: secrets, mountPath: /secrets, readOnly: true}
            {{- end }}
      {{- with $.Values.security.secretName }}
      volumes:
        - name: secrets
          secret:
            secretName: {{ . }}
            defaultMode: 0440
      {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $pool.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $pool.storage }}
{{- end }}
{{- end }}
