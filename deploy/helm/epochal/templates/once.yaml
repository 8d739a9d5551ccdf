# For each zone's seed, the flags that must not outlive one start. As arguments they would stay with a pod for as long as it
# lives. From here they are read anew whenever its container starts.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-once
  labels:
    {{- include "epochal.labels" . | nindent 4 }}
data:
  {{- range $zone, $_ := .Values.zones }}
  {{- $flags := list }}
  {{- if and $.Values.withoutSeed (ne $.Values.withoutSeed $zone) }}
  {{- $flags = append $flags (printf "--without-seed=%s-seed-%s-0.%s:9300" $.Release.Name $.Values.withoutSeed (include "epochal.domain" $)) }}
  {{- end }}
  {{ $zone | quote }}: {{ join " " $flags | quote }}
  {{- end }}
