# OTHER-28: `CREATE INDEX IF NOT EXISTS` drops a running build

## Found by

An independent model tester, report `schema`.

## Symptom

The first of two equal statements got `55000`.

## Cause

Every incomplete index was taken for that of a dead writer, and replaced.

## Fix

The same definition rebuilds the index in place, so both statements succeed. A build whose object is
dropped or replaced gets `40001`.

## Cost

Both statements build the index.

## Test

`IncompleteChangeTest.RepeatedCreateIndexCompletesARunningBuild`,
`IncompleteChangeTest.BuildThatAnotherDefinitionReplacesGetsASerializationFailure`.
