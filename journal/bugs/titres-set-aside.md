# Titres were set aside as dates

Found by a model tester of the fixes to tables and sites. Script: `titres_set_aside_as_dates`.

- **How it showed.** A column of negative, 1:10, 1:20 and 1:40 could not be used. 0.3.0 reads it.
- **Cause.** The fix for [dates-among-fillers](dates-among-fillers.md) took them for times beside one filler. Its test passed only because 1:160 is no time.
- **Fix.** Where there are few dates, those of the form 1:N do not count. With that, up to three fillers are allowed for.
- **Test.** `test_titres_that_look_like_times_stay_text`
- **Cost.** None.
