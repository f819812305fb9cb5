# Tables that name other declarations stop a series at the switch

**Found by** a tester (a model), on real processes.

**How it showed.** A publisher on 0.5.0 used a wrong program after the staging. No night opened after the switch, and the right tables were refused too.

**Cause.** The version crosses unjudged, no job can be built from it, and it was the next publication's baseline.

**Fix.** In part: each staging refuses it, and it is no baseline. Nights still wait for the right tables. To run on the reviewed ones would bring older limits back in silence.

**Test.** `tables_with_other_declarations_keep_no_sound_ones_out`. `tables_with_other_declarations_that_come_after_the_staging_stop_no_night` is expected to fail.
