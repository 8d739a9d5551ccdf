{{- if .Values.found }}
# Founds the cluster. No node is given a flag for that, since it would stay in force until somebody took it back.
# A Job that has completed never runs again. So it has no time to live: once it had gone, the next upgrade would make another.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels:
    {{- include "epochal.labels" . | nindent 4 }}
spec:
  template:
    # Without the nodes' labels, which the Services and the disruption budget go by.
    spec:
      restartPolicy: OnFailure
      {{- with .Values.defaults.nodeSelector }}
      nodeSelector:
        {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with .Values.defaults.tolerations }}
      tolerations:
        {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- include "epochal.podSettings" . | nindent 6 }}
      containers:
        - name: found
          {{- include "epochal.containerSettings" . | nindent 10 }}
          args:
            - found
            - --seeds={{ include "epochal.seeds" . }}
            - --nodes={{ include "epochal.nodeCount" . }}
            {{- with int64 .Values.afterEpoch }}
            - --after-epoch={{ . }}
            {{- end }}
            {{- if .Values.security.secretName }}
            - --secrets=/secrets
            {{- end }}
          env:
            - {name: TMPDIR, value: /data}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if .Values.security.secretName }}
            - {name: secrets, mountPath: /secrets, readOnly: true}
            {{- end }}
      volumes:
        {{- with .Values.security.secretName }}
        - name: secrets
          secret:
            secretName: {{ . }}
            defaultMode: 0440
        {{- end }}
        - {name: data, emptyDir: {}}
{{- end }}
