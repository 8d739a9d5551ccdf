{{- define "epochal.selector" -}}
app.kubernetes.io/name: epochal
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "epochal.labels" -}}
{{ include "epochal.selector" . }}
app.kubernetes.io/version: {{ .Values.image.tag | default .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "epochal.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- toYaml . | nindent 2 }}
{{- end }}
{{- end }}

{{- define "epochal.containerSettings" -}}
image: {{ required "set image.repository" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end }}

{{/* Every pod has a name under this one. */}}
{{- define "epochal.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "epochal.seeds" -}}
{{- $seeds := list }}
{{- range $zone, $_ := .Values.zones }}
{{- $seeds = append $seeds (printf "%s-seed-%s-0.%s:9300" $.Release.Name $zone (include "epochal.domain" $)) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{- define "epochal.nodeCount" -}}
{{- $count := 0 }}
{{- range .Values.pools }}
{{- $count = add $count (mul 3 .nodesPerZone) }}
{{- end }}
{{- $count }}
{{- end }}

{{/* Stops at values that would give a cluster which cannot start, or which one zone's failure would stop. */}}
{{- define "epochal.validate" -}}
{{- $places := values .Values.zones | compact | uniq }}
{{- if or (ne (len .Values.zones) 3) (ne (len $places) 3) }}
{{- fail "set zones.a, zones.b and zones.c to three different zones" }}
{{- end }}
{{- if eq (empty .Values.security.secretName) (empty .Values.security.insecure) }}
{{- fail "set either security.secretName or security.insecure" }}
{{- end }}
{{- if ne (int (dig "seed" "nodesPerZone" 0 .Values.pools)) 1 }}
{{- fail "pools.seed.nodesPerZone must be 1; add nodes to another pool" }}
{{- end }}
{{- if and .Values.withoutSeed (not (hasKey .Values.zones .Values.withoutSeed)) }}
{{- fail "withoutSeed must be a, b or c" }}
{{- end }}
{{- $roles := list }}
{{- range $name, $pool := .Values.pools }}
{{- if ne (has "coordinator" $pool.roles) (eq $name "seed") }}
{{- fail "the pool `seed`, and no other, must have the role `coordinator`" }}
{{- end }}
{{- if gt (int $pool.nodesPerZone) 0 }}
{{- $roles = concat $roles $pool.roles }}
{{- end }}
{{- end }}
{{- range list "gateway" "documents" "terms" }}
{{- if not (has . $roles) }}
{{- fail (printf "no node has the role `%s`" .) }}
{{- end }}
{{- end }}
{{- end }}
