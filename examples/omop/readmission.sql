-- One row for each inpatient stay that ended in a live discharge, from OMOP CDM 5.4.
-- Time zero is discharge: covariates come from before it, and follow-up from after it.
WITH stay AS NOT MATERIALIZED (  -- so that the search for a later stay can use the index on person_id
    SELECT visit_occurrence_id, person_id, visit_start_date AS admitted, visit_end_date AS discharged
    FROM visit_occurrence
    -- An inpatient visit, one that began in the emergency room, or any kind of either.
    WHERE visit_concept_id = ANY (ARRAY[9201, 262]::bigint[] || ARRAY(
        SELECT descendant_concept_id::bigint FROM concept_ancestor WHERE ancestor_concept_id IN (9201, 262)))
), events AS (
    SELECT
        stay.*,
        (SELECT min(later.admitted) FROM stay later
         WHERE later.person_id = stay.person_id AND later.admitted > stay.discharged) AS readmitted_on,
        (SELECT min(death_date) FROM death WHERE death.person_id = stay.person_id) AS died_on,
        period.observation_period_end_date AS observed_until
    FROM stay
    JOIN observation_period period ON period.person_id = stay.person_id
        AND stay.discharged BETWEEN period.observation_period_start_date AND period.observation_period_end_date
), followed AS (
    SELECT *, least(readmitted_on, died_on, observed_until) AS ended_on
    FROM events
    WHERE died_on IS NULL OR died_on > discharged
)
SELECT
    person_id AS patient_id,
    extract(year FROM discharged) - year_of_birth AS age,
    gender_concept_id AS sex,
    (SELECT value_as_number FROM measurement
     WHERE measurement.person_id = followed.person_id
       AND measurement_concept_id = 3016723 AND unit_concept_id = 8840  -- serum creatinine in mg/dL
       AND measurement_date BETWEEN admitted AND discharged
     ORDER BY measurement_date DESC, measurement_id DESC LIMIT 1) AS creatinine,
    days_to_treatment,
    days_to_treatment AS treatment_day,
    days_to_treatment IS NOT NULL AS early_anticoagulation,  -- the study's landmark decides what is early
    ended_on - discharged AS days_to_event,
    coalesce(readmitted_on = ended_on, false) AS readmitted,
    coalesce(died_on = ended_on AND readmitted_on IS DISTINCT FROM ended_on, false) AS died
FROM followed JOIN person USING (person_id), LATERAL (
    SELECT min(drug_exposure_start_date) - discharged AS days_to_treatment
    FROM drug_exposure JOIN concept_ancestor ON descendant_concept_id = drug_concept_id
    WHERE drug_exposure.person_id = followed.person_id
      AND ancestor_concept_id = 1310149  -- warfarin
      AND drug_exposure_start_date BETWEEN discharged AND ended_on
) first_dose
