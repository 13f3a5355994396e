# An upgraded Debezium source did not detect an altered publication

- **Found by:** an independent tester, which is a model, with PostgreSQL and Debezium.
- **How it showed:** While a source of 0.4.0 showed the [upgrade's error](upgrade-stops-debezium-source.md), its publication omitted an update and was restored. The copy kept the stale row, and the `error` ended once the setting was corrected.
- **Cause:** A null `publicationVersion` marked a source that had not passed the current check, so there was no version to compare.
- **Fix:** The marker is a separate flag, `TableIdentity.isProvisional`. The version is stored from the first check after the upgrade.
- **Cost:** Such a source needs a reload if its publication is altered, even to correct what the `error` names.
- **Test:** `UpstreamCheckTest.anUpgradedSourceWithARefusedSettingDetectsAnAlteredPublication`.
