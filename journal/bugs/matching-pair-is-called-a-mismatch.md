# A matching key and certificate were called a mismatch

**Found by.** An independent tester, a model.

**How it showed.** A brainpool or RSA-PSS pair was refused with "is not the key of".

**Cause.** Any failure to sign counted as a mismatch, also when the JDK could not sign that way with such a key.

**Fix.** A kind of key that TLS cannot use is refused as such. RSA keys are compared by their modulus.

**A wrong guess.** We first refused RSA-PSS everywhere, since BoringSSL loads neither kind. But the admin API uses the JDK's TLS, which completed a handshake with an RSA-PSS key and failed one with brainpool. So `adminTls` takes RSA-PSS.

**Cost.** None.

**Test.** `CertificatesTest`. Both cases of `aKindOfKeyThatTlsCannotUseIsRefusedAsSuch` failed before: brainpool got the wrong reason, and a plain RSA-PSS key passed the check.
With the old way of signing, `theAdminApiTakesAPssKeyThatIsBoundToOneHash` fails.
