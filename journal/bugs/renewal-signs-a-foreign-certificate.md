# renewal-signs-a-foreign-certificate

**Found by** an independent test of the operator's tools.

**How it showed.** `shop.pem` in the authority's folder was replaced by an administrator's certificate from another authority. The cluster
refused it. After `gridlog certs renew`, `shop` could delete any volume.

**Cause.** A renewal read what each file claimed, and signed that, without checking who had signed it before.

**Fix.** `Authority::strays` puts each certificate to the verifier, at the time of its expiry if that has passed. A renewal already refuses a
folder that has a stray. Revoked names are left out, since they are not renewed.

**Test.** `a_renewal_takes_an_expired_certificate_but_not_one_of_another_authority`.
