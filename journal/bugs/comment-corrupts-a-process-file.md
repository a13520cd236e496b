# `add-master-key` wrote files from which no node could start

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** With a comment above an entry of `adminTokens`, the command exited 0 and left files that were not YAML.

**Cause.** SnakeYAML writes a comment before `- {...}` and then puts the braces in column 0. Nothing read the result back.

**Fix.** `YamlDocument`, through which every command edits, gives a value with a comment before or inside its brackets a line for each entry. It reads its own text back, and refuses unless the settings are the same.

**What went wrong on the way.** Unfolding lost a comment at the end of the same line, or made the library throw. That comment now moves above the entry. The library cannot even read a comment just behind an opening bracket; that is now a clear error, and the file stays as it was.

**Test.** `YamlDocumentTest` puts five forms of comment at each line. It and `DeploymentTest.aCommentAboveAnyLineSurvivesANewMasterKey` failed without the fix.
