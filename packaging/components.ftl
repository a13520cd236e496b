<#-- The template of third-party/COMPONENTS.txt in the release archive. -->
The Kestrel HSS contains these ${dependencyMap?size} components, unchanged, in lib/.
Each is listed with its home and the licences that its makers declare. The folders beside this
file hold the licence and notice files of each component whose jar has any.
<#list dependencyMap as entry>
<#assign component = entry.getKey()>

${component.groupId}:${component.artifactId}:${component.version}
<#if component.url??>
  Home: ${component.url}
</#if>
<#list component.licenses as licence>
  Licence: ${licence.name!"unnamed"}<#if licence.url??>, ${licence.url}</#if>
</#list>
</#list>
